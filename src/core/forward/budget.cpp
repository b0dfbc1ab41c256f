#include "core/forward/budget.h"

#include <cmath>

namespace emberline {

using namespace std::chrono_literals;

namespace {

constexpr float frames_per_piece = 0.58F;  // the promise is 0.6
constexpr float credit_max = 2;
constexpr float dearest_debt = 3;
constexpr float debt_max = 25;  // what a fault or a burst cost is paid back afterwards, up to this
constexpr float price_min = 0.7F;
constexpr float price_max = 4;  // a fresh piece, or an answer to a plea, is worth more than this
constexpr Duration idle_time = 8s;

}  // namespace

Budget::Budget(Instant now) : credit_(credit_max), earned_(now) {}

void Budget::earn(Instant now, int pieces) {
    earned_ = now;
    credit_ = std::min(credit_max, credit_ + frames_per_piece * static_cast<float>(pieces));
}

void Budget::pay(unsigned frames, std::size_t sender_neighbours) {
    credit_ =
        std::max(-debt_max, credit_ - static_cast<float>(frames) / static_cast<float>(sender_neighbours + 1));
}

void Budget::forgive_if_idle(Instant now) {
    if (now - earned_ > idle_time) {
        credit_ = credit_max;
    }
}

float Budget::price() const {
    return price_min * std::pow(price_max / price_min,
                                std::min(1.F, (credit_max - credit_) / (credit_max + dearest_debt)));
}

}  // namespace emberline
