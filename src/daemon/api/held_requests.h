#pragma once

#include <algorithm>
#include <list>
#include <memory>

#include "daemon/http/exchange.h"

namespace emberline {

// Each kind has its own places, and together they leave room for status. The read token has a place only
// until the full one needs it, so readers cannot keep a command out.
inline constexpr std::size_t log_readers_max = 384;
inline constexpr std::size_t command_waiters_max = 448;
inline constexpr std::size_t urgent_waiters_room = 8;  // further places, for urgent commands only
inline constexpr std::size_t command_followers_max = 64;
inline constexpr std::size_t reporters_max = 32;
inline constexpr std::size_t unit_readers_max = 16;
inline constexpr std::size_t event_waiters_max = 4;
inline constexpr std::size_t shift_readers_max = 3;
static_assert(shift_readers_max + event_waiters_max + unit_readers_max + reporters_max + log_readers_max +
                  command_waiters_max + urgent_waiters_room + command_followers_max <
              connections_max);

// All that a slow reader costs: the next part is made only once this one has gone.
inline constexpr std::size_t stream_part_bytes = 16 * 1024;

// The state of each request that is still being answered. One leaves the list when its exchange has ended.
template <typename State>
class HeldRequests {
public:
    using Pointer = std::shared_ptr<State>;

    explicit HeldRequests(std::size_t count_max) : count_max_(count_max) {}

    // Null, after refusing the request, if there are too many.
    Pointer add(State state, std::size_t further_places = 0) {
        if (states_.size() >= count_max_ + further_places && !make_room(state.exchange->claim)) {
            state.exchange->reply(error_response(
                HttpStatus::too_many, "too_many_requests",
                "this node already serves " + std::to_string(count_max_) + " requests like this one"));
            return nullptr;
        }
        const auto place = states_.insert(states_.end(), std::make_shared<State>(std::move(state)));
        (*place)->exchange->hold([this, place] { states_.erase(place); });
        return *place;
    }

    [[nodiscard]] auto begin() const { return states_.begin(); }
    [[nodiscard]] auto end() const { return states_.end(); }

private:
    // One that is still there resumes from its cursor, or asks again.
    bool make_room(Claim claim) {
        auto oldest = std::ranges::find_if(
            states_, [](const Pointer& each) { return each->exchange->may_have_left(); });
        if (oldest == states_.end()) {
            oldest = std::ranges::min_element(states_, {},
                                              [](const Pointer& each) { return each->exchange->claim; });
            if (oldest == states_.end() || (*oldest)->exchange->claim >= claim) {
                return false;
            }
        }
        (*oldest)->exchange->claim =
            Claim::actuator;  // it leaves the list only later, and has no place to give
        (*oldest)->exchange->abort();
        return true;
    }

    std::size_t count_max_;
    std::list<Pointer> states_;
};

}  // namespace emberline
