# What `provision` must have done before it ends with 0

Two of its results were weaker than an operator would take them to be. The options in the tables were weighed by argument alone.

## A gate that is added with no console

Its zone was confirmed without it until it came on. To the mesh, a gate that never comes on is the same as one that was never provisioned, so no rule at the nodes can help.

| option | verdict |
| --- | --- |
| write the bundle, warn, and end with 4 | as it was. The gate is in the field all the same |
| write it with no zones | the gate would then ignore its zone's "close" even when on |
| **write no bundle until a console has logged the gate** | chosen |

That costs the depot with no console in reach. `--unawaited` gives it the former behaviour, and the former risk.

## A unit that is off the roster reads on

`--retire` is at a console anyway, so it was made to change the key. Its tester then lost a "close" in three ways:

- The retired relay was the only path to the gates, and could forward no more.
- An earlier retired unit still made up the quorum, and the order stopped.
- A restored register had no wrap for an added unit.

The first has no quick guard, since the census of links leaves out consoles and retired units. A gate that is cut off is worse than a unit of one's own that reads on, so this was undone.

`--replace` has further obstacles:

| option | why not |
| --- | --- |
| the new bundle brings a signed change of key | Orders count in sequence, so any other order voids a waiting spare's. Its wraps would lack every unit added since, and serve every unit revoked since |
| a console changes the key when it logs the enrolment | It would need every unit's key, so a stolen console could never be shut out |
| `--replace` ends the old unit at once | The old gate would ignore "close" until someone had reached it with the new one, and no spare could be made |

So `revoke` with no id remains the last step of a swap. It ends with 1 while any replacement has not been on the air.
