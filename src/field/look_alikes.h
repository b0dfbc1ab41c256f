#pragma once

#include "core/port/directory.h"

namespace emberline {

// plain_name() knows no language, and cannot change, since logs and bundles hold what it gave. So it tells
// apart some spellings of one word: "Batı" and "BATI", or those with two kinds of hyphen.
// Throws InputError if two zones, or two units' names, differ only so, unless `before` had both already.
void refuse_look_alikes(const Directory& directory, const Directory& before);

}  // namespace emberline
