#include "core/base/require.h"

#include <string>

namespace emberline {

void invariant_broken(std::string_view what) {
    throw BrokenInvariant("broken invariant: " + std::string(what));
}

}  // namespace emberline
