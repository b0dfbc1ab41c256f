#include "daemon/http/turns.h"

#include <boost/asio/post.hpp>
#include <utility>

namespace emberline {
namespace {

using Clock = boost::asio::steady_timer::clock_type;

// A turn may seem to last for as long as the process was paused.
constexpr std::chrono::milliseconds rest_max{20};

}  // namespace

void Turns::add(std::function<void()> turn) {
    waiting_.push_back(std::move(turn));
    if (!std::exchange(is_busy_, true)) {
        boost::asio::post(rest_.get_executor(), [this] { take_next(); });
    }
}

void Turns::take_next() {
    const Clock::time_point began = Clock::now();
    const std::function<void()> turn = std::move(waiting_.front());
    waiting_.pop_front();
    const bool others_wait = !waiting_.empty();
    turn();
    // Behind whatever the turn has put off, so that this counts too.
    boost::asio::post(rest_.get_executor(), [this, began, others_wait] {
        rest_.expires_after(others_wait ? std::min<Clock::duration>(Clock::now() - began, rest_max)
                                        : Clock::duration{});
        rest_.async_wait([this](boost::system::error_code cancelled) {
            if (cancelled) {
                return;
            }
            is_busy_ = !waiting_.empty();
            if (is_busy_) {
                take_next();
            }
        });
    });
}

}  // namespace emberline
