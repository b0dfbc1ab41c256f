// On real ground most interference comes from senders that are too faint to be read, and so are in no survey.
#pragma once

#include "core/transport/plan/field_model.h"

namespace emberline {

// Guesses their paths and the din, if the signals show that frames carry further than they can be read.
//
// On a plane, the number of nodes that arrive with a gain over g goes with g to the power -2 / exponent,
// whatever the shadowing. The surveyed signals give that law's two constants, and the law gives the gain of a
// listener's k-th strongest sender. Who that is, is guessed from the shortest paths over the links.
void add_unheard_senders(FieldModel& field);

// Gives each end of a link that is too faint for the din some slots, and bars those to whoever would drown
// it.
void keep_quiet_around(const FieldModel::Link& link, FieldModel& field);

}  // namespace emberline
