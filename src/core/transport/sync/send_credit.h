#pragma once

#include <algorithm>
#include <optional>

#include "core/base/types.h"

namespace emberline {

// The frames that a node owes its neighbours for one notice or checkpoint. Hearing others send what it
// already knows pays the debt off, which is how a flood thins itself where nodes are dense.
class SendCredit {
public:
    // An eager debt is due at once, and takes three overheard copies to cancel a frame. Another takes one.
    void add_frame(Instant due, bool eager) { set(due, eager, shares_ + shares_per_frame); }
    void raise_to(std::size_t frames, Instant due, bool eager) {
        set(shares_ > 0 ? std::min(due, due_) : due, eager || (shares_ > 0 && eager_),
            std::max(shares_, frames * shares_per_frame));
    }
    void on_sent() { pay(shares_per_frame); }
    void on_copy_heard() { pay(eager_ ? 1 : shares_per_frame); }
    void cancel() { shares_ = 0; }

    [[nodiscard]] std::optional<Instant> due() const {
        return shares_ > 0 ? std::optional{due_} : std::nullopt;
    }
    [[nodiscard]] bool is_eager() const { return eager_; }
    [[nodiscard]] bool is_due(Instant now) const { return shares_ > 0 && due_ <= now; }

private:
    static constexpr std::size_t shares_per_frame = 3;

    void set(Instant due, bool eager, std::size_t shares) {
        due_ = due;
        eager_ = eager;
        shares_ = shares;
    }
    void pay(std::size_t shares) { shares_ -= std::min(shares_, shares); }

    std::size_t shares_ = 0;
    Instant due_;
    bool eager_ = false;
};

// The frames to send so that `symbols` of them are likely to arrive over a link that loses a third.
constexpr std::size_t with_spares(std::size_t symbols) {
    return symbols + symbols / 2;
}

}  // namespace emberline
