#pragma once

#include <list>
#include <memory>

#include "daemon/http/exchange.h"

namespace emberline {

// All that a slow reader costs: the next part is made only once this one has gone.
inline constexpr std::size_t stream_part_bytes = 16 * 1024;

// The state of each request that is still being answered. One leaves the list when its exchange has ended.
template <typename State>
class HeldRequests {
public:
    using Pointer = std::shared_ptr<State>;

    // Null, after refusing the request, if the server holds too many.
    Pointer add(State state) {
        const auto place = states_.insert(states_.end(), std::make_shared<State>(std::move(state)));
        if (!(*place)->exchange->hold([this, place] { states_.erase(place); })) {
            states_.erase(place);
            return nullptr;
        }
        return *place;
    }

    [[nodiscard]] auto begin() const { return states_.begin(); }
    [[nodiscard]] auto end() const { return states_.end(); }

private:
    std::list<Pointer> states_;
};

}  // namespace emberline
