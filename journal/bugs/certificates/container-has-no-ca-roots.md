# The container had no CA roots

**Found by** a model that followed the manual.

**How it showed.** In the image, no HTTPS bucket could be reached, and each valid renewal of the certificate degraded the cluster.

**Cause.** The image is `FROM scratch` and copied only the executable.

**Fix.** It copies the build image's bundle. **Cost.** About 200 KB. The image was not built, for lack of a container engine; a chroot with the same files stood in.

**Test.** `architecture.TestContainerHasCARoots`.
