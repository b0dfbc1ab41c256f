#include "core/order/ballot.h"

#include "core/order/codec.h"

namespace emberline::ordering {

namespace {
// Each old disk tolerated costs one voter that may be absent after a field-wide power cut.
constexpr std::size_t rollbacks_max = 2;
}  // namespace

void Quorum::add(Memory memory) {
    ++answers_;
    restarted_ += memory == Memory::named ? 0 : 1;
    blank_ += memory == Memory::blank ? 1 : 0;
}

bool Quorum::is_reached() const {
    const std::size_t rollbacks = std::min({rollbacks_max, voters_ - majority_, restarted_});
    return answers_ >= majority_ + std::max(blank_, rollbacks);
}

void write(BitWriter& out, const Ballot& ballot) {
    write_all(out, ballot.round, ballot.leader);
}

void read(BitReader& in, Ballot& ballot) {
    read_all(in, ballot.round, ballot.leader);
}

void write(BitWriter& out, const Proposal& proposal) {
    write_all(out, proposal.ballot, proposal.decision);
}

void read(BitReader& in, Proposal& proposal) {
    read_all(in, proposal.ballot, proposal.decision);
}

void write(BitWriter& out, const Vote& vote) {
    write_all(out, vote.view, vote.held, vote.promised, vote.accepted);
}

void read(BitReader& in, Vote& vote) {
    read_all(in, vote.view, vote.held, vote.promised, vote.accepted);
}

}  // namespace emberline::ordering
