# 927. A pasted token went to whoever had a stopped node's port

Status: superseded by 1480

Area: security and limits

**How it showed.** The dashboard took a token, and sent it every second. Once its node had stopped, any account could listen at the port and get it. curl does the same, once.

**Fix.** The dashboard asks for a [proof](783-a-node-proves-itself.md), makes a [login](732-a-login-for-one-account.md), and keeps only that. The documents
give a login to curl, xarray and Prometheus wherever HTTP is plain.

**Test.** `test_whoever_has_a_stopped_nodes_port_gets_no_pasted_token`, in Chromium.

**Cost.** One request at sign-in.

## Why curl cannot be fixed

A user gives curl a secret and an `http://` URL, while no process of Stratus runs. curl connects and sends the header before it reads anything. What it sends is the same
whether a node or a stranger listens. So only the secret, the URL or the owner of the port could change.

| change | why it fails |
|---|---|
| keep the port bound while the node is stopped | the holder can be killed too, and nothing holds the port after a reboot or a drain |
| make every secret work from one account only | whoever makes a token does not know its user's account, and one token serves several machines. If the first use chose the account, the stranger could be first |
| accept only logins over plain HTTP | curl still sends what it was given, and the stranger can make a login from a secret |
| serve only HTTPS on loopback | curl still sends the secret to an `http://` URL, and every such URL of 0.2.0 would stop working |

The known issue stays, for curl alone. A browser can also be given a false dashboard, if it loads the page while a stranger has the port.
