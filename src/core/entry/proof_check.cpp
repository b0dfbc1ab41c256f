#include "core/entry/proof_check.h"

#include <openssl/crypto.h>

#include "core/entry/admin_record.h"
#include "core/port/crypto.h"

namespace emberline {

Finding run_check(const ProofCheck& check) {
    if (const auto* claim = std::get_if<SignatureCheck>(&check)) {
        return is_signed_by(claim->key, claim->text, claim->signature) ? Finding::authentic
                                                                       : claim->otherwise;
    }
    if (const auto* claim = std::get_if<MacCheck>(&check)) {
        const auto expected = hmac_sha256(claim->key, claim->text);
        const bool holds = CRYPTO_memcmp(expected.data(), claim->mac.data(), claim->mac.size()) == 0;
        return holds ? Finding::authentic : claim->otherwise;
    }
    return std::get<Finding>(check);
}

void apply_finding(Finding finding, Entry& entry) {
    entry.authenticated = finding == Finding::authentic && !has_admin_mark(entry.payload);
    if (finding == Finding::forged) {
        entry.verdict = Verdict::forged;
    } else if (finding == Finding::order || has_admin_mark(entry.payload)) {
        entry.verdict = Verdict::order;
    } else if (finding == Finding::unknown) {
        entry.verdict = Verdict::unknown;
    } else if (finding == Finding::unproven && entry.verdict == Verdict::applies) {
        entry.verdict = Verdict::unproven;
    }
}

}  // namespace emberline
