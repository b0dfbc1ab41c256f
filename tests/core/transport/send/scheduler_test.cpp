#include "core/transport/send/scheduler.h"

#include <gtest/gtest.h>

namespace emberline {
namespace {

// It bids in every slot for which `bid_in` names a priority.
class Bidder final : public Sender {
public:
    explicit Bidder(std::function<std::optional<float>(Slot)> bid_in, int patience = Bid::never_overdue)
        : bid_in_(std::move(bid_in)), patience_(patience) {}

    [[nodiscard]] std::optional<Slot> borrows_at(Instant /*now*/, Slot /*first*/) const override {
        return std::nullopt;
    }
    [[nodiscard]] std::optional<Bid> offer(const Turn& turn) override {
        const auto win = [this] {
            ++wins;
            return std::nullopt;
        };
        const std::optional<float> priority = bid_in_(turn.slot);
        return priority ? std::optional{Bid{*priority, win, patience_}} : std::nullopt;
    }

    int wins = 0;

private:
    std::function<std::optional<float>(Slot)> bid_in_;
    int patience_;
};

TEST(Scheduler, TheSlotsThatABookingLeavesAreSharedLikeAnyOthers) {
    const auto wins_in_sixty_free_slots = [](Slot period) {
        Bidder live{[](Slot) { return 1; }, 1};
        Bidder notices{[](Slot) { return priority::pressing; }};
        Bidder hellos{[](Slot) { return priority::hello; }, 4};
        Bidder booking{[period](Slot slot) {
            return slot % period != 0 ? std::optional{priority::booked} : std::nullopt;
        }};
        Scheduler scheduler{&live, &notices, &hellos, &booking};
        for (Slot slot = 0; slot < 60 * period; ++slot) {
            std::ignore = scheduler.use({Instant{}, slot, Access::owned});
        }
        return std::array{live.wins, notices.wins, hellos.wins};
    };
    const std::array unbooked = wins_in_sixty_free_slots(1);
    EXPECT_GE(std::ranges::min(unbooked), 10);
    EXPECT_EQ(wins_in_sixty_free_slots(4), unbooked);
}

}  // namespace
}  // namespace emberline
