#include "core/proof/proof_check.h"

#include <openssl/crypto.h>

#include "core/proof/crypto.h"

namespace emberline {

Finding run_check(const ProofCheck& check) {
    const auto finding_if = [](bool holds) { return holds ? Finding::authentic : Finding::forged; };
    if (const auto* claim = std::get_if<SignatureCheck>(&check)) {
        return finding_if(is_signed_by(claim->key, claim->text, claim->signature));
    }
    if (const auto* claim = std::get_if<MacCheck>(&check)) {
        const auto expected = hmac_sha256(claim->key, claim->text);
        return finding_if(CRYPTO_memcmp(expected.data(), claim->mac.data(), claim->mac.size()) == 0);
    }
    return std::get<Finding>(check);
}

void apply_finding(Finding finding, Entry& entry) {
    entry.authenticated = finding == Finding::authentic;
    if (finding == Finding::forged) {
        entry.verdict = Verdict::forged;
    } else if (finding == Finding::order) {
        entry.verdict = Verdict::order;
    }
}

}  // namespace emberline
