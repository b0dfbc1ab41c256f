#pragma once

#include <gmock/gmock.h>

#include "core/base/require.h"

namespace emberline {

// Matches a function that throws an InputError with these words in its message.
inline auto is_refused_with(const std::string& words) {
    return testing::ThrowsMessage<InputError>(testing::HasSubstr(words));
}

}  // namespace emberline
