package client

// ForgetUnsignedBuild gives this process the knowledge that another one has of transaction.
func ForgetUnsignedBuild(transaction []byte) { unsignedBuilds.Remove(string(transaction)) }
