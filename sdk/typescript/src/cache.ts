/** Keeps the first value computed for each key. When it is full, it starts again empty. */
export class BoundedCache<T> {
  readonly #values = new Map<string, T>();

  constructor(private readonly maxSize: number) {}

  getValue(key: string): T | undefined {
    return this.#values.get(key);
  }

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
