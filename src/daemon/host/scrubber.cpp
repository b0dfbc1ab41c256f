#include "daemon/host/scrubber.h"

namespace emberline {
namespace {

// A step holds the radio's thread for about a millisecond, and a 72-hour log takes six hours.
constexpr LogIndex entries_per_step = 256;
constexpr std::chrono::seconds step_interval{2};
constexpr std::chrono::hours pass_interval{1};

}  // namespace

Scrubber::Scrubber(boost::asio::io_context& loop, NodeHost& host)
    : host_(host), timer_(loop, host, std::bind_front(&Scrubber::step, this)) {
    timer_.run_after(step_interval);
}

void Scrubber::step(Node& node, Instant now) {
    next_ = std::max(next_, node.status(now).first_index);
    const LogIndex last = std::min(host_.delivered(), next_ + entries_per_step - 1);
    for (; next_ <= last; ++next_) {
        // Finding nothing is what starts a refill.
        std::ignore = node.read(now, next_, {.proves_all = false, .effort = service::Effort::none});
    }
    if (next_ > host_.delivered()) {
        next_ = 1;
        timer_.run_after(pass_interval);
    } else {
        timer_.run_after(step_interval);
    }
}

}  // namespace emberline
