import type { ResolveHook } from "node:module";

/** Gives @solana/mpp 0.6 the release of mppx that it was built for. It uses the hook `verify`, which 0.26 has removed. */
export const resolve: ResolveHook = (specifier, context, resolveNext) =>
  resolveNext(
    context.parentURL?.includes("/@solana/mpp/") ? specifier.replace(/^mppx/, "mppx-0.5") : specifier,
    context,
  );
