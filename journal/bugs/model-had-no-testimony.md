# The model of a view's end left testimony out

**Found by** a review: the testers found two losses after power cuts that the model could not express.

**Fix.** `testimony_model` tries every interleaving of three voters from their promises to a proposal, with two further power cuts, promises that outlive their boots, and a console that is or is not a source of the remembered view: 494,161 states for each. It assumes only the stated limit.

With the earlier rules (a wait that ends once the sources have spoken, no second round, any boots) it finds [both](flicker-after-power-cut-loses-accepted.md) [losses](power-cut-after-shift-change-forks.md), and none without a flicker or a change of console. Each of the three rules is needed by itself.

**Limits.** The rules are restated, and only the quorum is the real code. It has no voter to spare, no partition, and no proposal from before the power cut; the stories and storms on real `Order` objects have those.

**Tests.** `OrderTestimonyModel`.
