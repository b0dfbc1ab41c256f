#include "core/replica/view/ballot.h"

#include "core/replica/view/codec.h"

namespace emberline::ordering {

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
