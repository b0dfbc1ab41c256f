#pragma once

#include <stdexcept>
#include <string_view>

namespace emberline {

// A mistake of ours. It is checked in every build, because stopping beats diverging.
class BrokenInvariant : public std::logic_error {
public:
    using std::logic_error::logic_error;
};

[[noreturn]] void invariant_broken(std::string_view what);

inline void require(bool holds, std::string_view what) {
    if (!holds) [[unlikely]] {
        invariant_broken(what);
    }
}

// Something wrong with what a person gave us. The message names the cause.
class InputError : public std::runtime_error {
public:
    using std::runtime_error::runtime_error;
};

}  // namespace emberline
