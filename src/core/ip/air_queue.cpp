#include "core/ip/air_queue.h"

namespace emberline::ip {

namespace {

// Full air has no room for a second copy of what is on its way.
constexpr Duration radio_patience = std::chrono::seconds{2};
// The gateway has put its queue in order already, so no other gauge shows it. Consoles slow from 0.5 s on.
constexpr double backlog_at_once = 80;
constexpr double backlog_per_waited_s = 120;
constexpr double backlog_max = 1000;

}  // namespace

void AirQueue::add(Instant now, const Message& message, const Transport& radio, bool is_near_by_radio) {
    waiting_.emplace(is_near_by_radio && radio.load(now).is_full ? now + radio_patience : now,
                     name_of(message));
}

bool AirQueue::feed(Instant now, Transport& radio) {
    bool has_taken = false;
    for (; !waiting_.empty() && waiting_.begin()->first <= now; waiting_.erase(waiting_.begin())) {
        const auto& [since, name] = *waiting_.begin();
        const Message* const message = recent_.find(name);
        if (message != nullptr && !radio.carry(now, Message{*message}, now - since)) {
            const double waited_s = std::chrono::duration<double>(now - since).count();
            radio.hear_peer(
                radio.mesh_time(now),
                static_cast<int>(std::min(backlog_max, backlog_at_once + backlog_per_waited_s * waited_s)));
            break;
        }
        has_taken = true;
    }
    return has_taken;
}

}  // namespace emberline::ip
