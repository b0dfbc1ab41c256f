// What a node that has missed something during collections says to three of its neighbours.
#pragma once

#include <boost/container/static_vector.hpp>

#include "core/wire/unicast.h"

namespace emberline {

inline constexpr std::size_t ask_epochs_max = 10;

// Names who should answer, and shows what its sender has.
struct Ask {
    NextHops answerers{};
    Stamp stable = 0;
    Epoch first = 0;
    boost::container::static_vector<std::uint16_t, ask_epochs_max>
        solved;  // messages, in each from `first` on
    bool operator==(const Ask&) const = default;
};

void write_ask(BitWriter& out, const Origin& origin, const Ask& ask);
[[nodiscard]] Ask read_ask(BitReader& in, const Origin& origin);

}  // namespace emberline
