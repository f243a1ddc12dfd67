// Building and updating the page. Text only ever becomes text nodes, so nothing that a
// tenant names or an app prints can become markup.

const builder = (namespace) => (tag, attributes, ...children) => {
  const element = document.createElementNS(namespace, tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...present(children));
  return element;
};

const present = (children) => children.flat(Infinity).filter((child) => child !== false && child != null && child !== "");

export const html = builder("http://www.w3.org/1999/xhtml");
export const svg = builder("http://www.w3.org/2000/svg");
export const byID = (id) => document.getElementById(id);

// render gives parent these children. It keeps the nodes that it can, so that focus,
// selections and animations outlast a refresh.
export function render(parent, ...children) {
  const wanted = present(children).map((child) => (child instanceof Node ? child : new Text(child)));
  const old = [...parent.childNodes];
  old.slice(wanted.length).forEach((node) => node.remove());
  wanted.forEach((node, i) => (old[i] ? morph(old[i], node) : parent.append(node)));
}

function morph(old, wanted) {
  if (old.isEqualNode(wanted)) return;
  if (old.nodeName !== wanted.nodeName || old instanceof Text) return old.replaceWith(wanted);
  for (const name of old.getAttributeNames()) if (!wanted.hasAttribute(name)) old.removeAttribute(name);
  for (const { name, value } of wanted.attributes) if (old.getAttribute(name) !== value) old.setAttribute(name, value);
  render(old, [...wanted.childNodes]);
}
