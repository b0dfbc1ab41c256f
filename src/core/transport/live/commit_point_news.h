#pragma once

#include "core/transport/mac/neighbours.h"

namespace emberline {

// Which neighbours are likely not to know that the commit point has reached where it stands here. It matters
// when a load ends, since no later frame will tell them.
class CommitPointNews {
public:
    // `commit_point` is this node's own message count, with the frame taken in.
    void hear(const Neighbours& neighbours, NeighbourIndex sender, std::uint64_t theirs,
              std::uint64_t commit_point);
    void expect_mine_heard(const Neighbours& neighbours, std::uint64_t commit_point);
    // On the scale of an Offer's value. A neighbour that has no other source counts `neck_factor` times.
    [[nodiscard]] float value(const Neighbours& neighbours, std::uint64_t commit_point,
                              float neck_factor = 1);

private:
    void follow(std::uint64_t commit_point);

    std::uint64_t commit_point_ = 0;
    PerNeighbour<float> unaware_{};
};

}  // namespace emberline
