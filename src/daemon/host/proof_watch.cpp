#include "daemon/host/proof_watch.h"

namespace emberline {
namespace {

constexpr LogIndex entries_per_step = 256;  // about a millisecond of the radio's thread

}  // namespace

void ProofWatch::on_log_changed() {
    next_ = std::max(next_, host_.node().first_index());
    if (is_busy_ || next_ > host_.delivered()) {
        return;
    }
    const NodeConfig& config = host_.config();
    const LogIndex last = std::min(host_.delivered(), next_ + entries_per_step - 1);
    std::vector<UncheckedEntry> watched;
    for (; next_ <= last; ++next_) {
        std::optional<Entry> entry = host_.entry(next_);
        if (entry && config.role != Role::console && std::ranges::count(entry->targets, config.id) == 0) {
            continue;
        }
        std::optional<UncheckedEntry> unchecked = entry ? host_.with_check(std::move(*entry)) : std::nullopt;
        if (!unchecked) {
            break;  // its refill brings the next call
        }
        watched.push_back(std::move(*unchecked));
    }
    is_busy_ = true;
    host_.checker().check(std::move(watched), [this, is_stuck = next_ <= last](const std::vector<Entry>&) {
        is_busy_ = false;
        if (!is_stuck && next_ <= host_.delivered()) {
            host_.soon([this](Node&, Instant) { on_log_changed(); });
        }
    });
}

}  // namespace emberline
