#pragma once

#include "core/air/neighbours.h"

namespace emberline {

// Which neighbours are likely not to know that the frontier has reached where it stands here.
class FrontierNews {
public:
    // `frontier` is this node's own parcel count, with the frame taken in.
    void hear(const Neighbours& neighbours, NeighbourIndex sender, std::uint64_t theirs,
              std::uint64_t frontier);
    void expect_mine_heard(const Neighbours& neighbours, std::uint64_t frontier);
    // On the scale of an Offer's value.
    [[nodiscard]] float value(const Neighbours& neighbours, std::uint64_t frontier);

private:
    void follow(std::uint64_t frontier);

    std::uint64_t frontier_ = 0;
    PerNeighbour<float> unaware_{};
};

}  // namespace emberline
