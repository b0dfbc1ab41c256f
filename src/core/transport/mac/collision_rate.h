#pragma once

#include "core/base/types.h"

namespace emberline {

// How much of the air is lost to collisions here. Nodes that contend for slots can make so much noise that
// nobody hears how many they are, so this is measured without reading a frame.
class CollisionRate {
public:
    void hear_frame() { frames_ += 1; }
    void hear_noise() { noises_ += 1; }
    // Sums up what was heard over `passed`, and starts afresh.
    void review(Duration passed);

    [[nodiscard]] bool is_loud() const { return loud_; }
    // Nearly every slot collides, as only a crowd can make it.
    [[nodiscard]] bool is_jammed() const { return jammed_; }
    // The share of its chances that a guest may take: binary exponential backoff, as in slotted ALOHA.
    [[nodiscard]] double persistence() const { return persistence_; }

private:
    float frames_ = 0;
    float noises_ = 0;
    double persistence_ = 1;
    bool loud_ = false;
    bool jammed_ = false;
};

}  // namespace emberline
