#include "daemon/host/proof_watch.h"

namespace emberline {
namespace {

constexpr LogIndex entries_per_step = 256;  // about a millisecond of the radio's thread

}  // namespace

void ProofWatch::on_log_changed(Instant now) {
    next_ = std::max(next_, host_.node().first_index());
    if (is_busy_ || next_ > host_.delivered()) {
        return;
    }
    const bool is_console = host_.config().role == Role::console;
    const LogIndex last = std::min(host_.delivered(), next_ + entries_per_step - 1);
    std::vector<service::Delivery> watched;
    for (; next_ <= last; ++next_) {
        service::Reading reading =
            host_.read(now, next_, {.proves_all = is_console, .effort = service::Effort::none});
        auto* const delivery = std::get_if<service::Delivery>(&reading);
        if (delivery == nullptr) {
            break;  // its refill brings the next call
        }
        watched.push_back(std::move(*delivery));
    }
    is_busy_ = true;
    host_.checker().check(std::move(watched), [this, is_stuck = next_ <= last](const std::vector<Entry>&) {
        is_busy_ = false;
        if (!is_stuck && next_ <= host_.delivered()) {
            host_.soon([this](Node&, Instant later) { on_log_changed(later); });
        }
    });
}

}  // namespace emberline
