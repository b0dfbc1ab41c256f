#pragma once

#include "core/air/neighbours.h"

namespace emberline {

// Holds the mesh to its cost. Each node earns a share of a frame for every piece, and pays an equal share
// of every frame sent around it, so the shares add up to the mesh's true count. Its credit sets the price:
// the value that a frame must have to be sent.
class Budget {
public:
    explicit Budget(Instant now);

    void earn(Instant now, int pieces);
    void pay(unsigned frames, std::size_t sender_neighbours);
    // A quiet spell forgives the hellos sent during it, so that a lone command finds credit.
    void forgive_if_idle(Instant now);

    [[nodiscard]] float price() const;
    float credit() const { return credit_; }
    [[nodiscard]] bool is_in_debt() const { return credit_ < 0; }

private:
    float credit_;
    Instant earned_;
};

}  // namespace emberline
