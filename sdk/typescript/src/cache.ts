/** Keeps the results of a pure function. When it is full, it starts again empty. */
export class BoundedCache<T> {
  readonly #values = new Map<string, T>();

  constructor(private readonly maxSize: number) {}

  getOrCompute(key: string, compute: () => T): T {
    let value = this.#values.get(key);
    if (value === undefined) {
      if (this.#values.size === this.maxSize) {
        this.#values.clear();
      }
      value = compute();
      this.#values.set(key, value);
    }
    return value;
  }
}
